# Turns the JVM's own messages, which no logging library can intercept, into JSON lines.
/^$/d
/^WARNING: Using incubator modules/d
s/[\\"]/\\&/g
s/[[:cntrl:]]/ /g
s/.*/{"level":"WARN","logger":"jvm","message":"&"}/

<!-- One JSON object for each line on standard error. -->
<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <contextListener class="ch.qos.logback.classic.jul.LevelChangePropagator"/>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>${ruvale.log.target:-System.err}</target>
    <encoder class="org.ruvale.cli.JsonLogEncoder"/>
  </appender>
  <logger name="org.ruvale" level="${RUVALE_LOG_LEVEL:-INFO}"/>
  <root level="WARN">
    <appender-ref ref="console"/>
  </root>
</configuration>

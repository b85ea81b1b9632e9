package org.ruvale.circuit;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;

/**
 * Loads a second copy of the project's classes, in which the methods of {@code org.ruvale.mpc} pass
 * their array arguments to {@link FaultInjector} on return. Production code thus has no hooks.
 */
final class InstrumentingClassLoader extends ClassLoader {
  private static final ClassDesc INJECTOR = ClassDesc.of(FaultInjector.class.getName());
  private static final Set<String> ARRAY_DESCRIPTORS = Set.of("[J", "[I", "[S", "[B");

  /** A static array of zeros, which the three parties of one process have in common. */
  private static final String SHARED_SITE = "Prg.mask#0";

  InstrumentingClassLoader() {
    super(InstrumentingClassLoader.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("org.ruvale.") || name.startsWith(FaultInjector.class.getName())) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes = input.readAllBytes();
      bytes = name.startsWith("org.ruvale.mpc.") ? instrumentClass(bytes) : bytes;
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] instrumentClass(byte[] bytes) {
    ClassModel model = ClassFile.of().parse(bytes);
    String className = model.thisClass().asSymbol().displayName();
    return ClassFile.of()
        .transformClass(
            model,
            (builder, element) -> {
              if (element instanceof MethodModel method) {
                String name = className + "." + method.methodName().stringValue();
                builder.transformMethod(
                    method, MethodTransform.transformingCode(new HookInserter(name, method)));
              } else {
                builder.with(element);
              }
            });
  }

  private record HookInserter(String name, MethodModel method) implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      addReplayDepth(code, 1);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (element instanceof ReturnInstruction) {
        addReplayDepth(code, -1);
        MethodTypeDesc type = method.methodTypeSymbol();
        for (int index = 0; index < type.parameterCount(); index++) {
          String site = name + "#" + index;
          if (ARRAY_DESCRIPTORS.contains(type.parameterType(index).descriptorString())
              && !site.equals(SHARED_SITE)) {
            code.aload(code.parameterSlot(index))
                .ldc(site)
                .invokestatic(
                    INJECTOR, "injectFault", MethodTypeDesc.of(CD_void, CD_Object, CD_String));
          }
        }
      }
      code.with(element);
    }

    private void addReplayDepth(CodeBuilder code, int increment) {
      if (name.equals("Transcript.replayRun")) {
        code.loadConstant(increment)
            .invokestatic(INJECTOR, "addReplayDepth", MethodTypeDesc.of(CD_void, CD_int));
      }
    }
  }
}

package io.fedcat.local.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * A Java agent that makes a node wait for its {@link DiskDelay} before every sync, in the server and in the Raft library.
 * While the disk hangs, the node's writes to its log file hang too.
 */
public final class SlowDiskAgent implements ClassFileTransformer {
    private static final String JAR = "slow-disk-agent.jar";
    private static final Set<String> SYNCS =
            Set.of("java/io/FileDescriptor.sync", "java/nio/channels/FileChannel.force");

    private SlowDiskAgent() {}

    /** Returns the JVM option that loads the agent. The jar is only a manifest: the classes are on the class path. */
    public static String installIn(Path directory) {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", SlowDiskAgent.class.getName());
        Path jar = directory.resolve(JAR).toAbsolutePath();
        try (OutputStream file = Files.newOutputStream(jar)) {
            new JarOutputStream(file, manifest).close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return "-javaagent:" + jar;
    }

    public static boolean isAmong(String jvmOptions) {
        return jvmOptions.contains(JAR);
    }

    public static void premain(@Nullable String unusedArguments, Instrumentation instrumentation) {
        instrumentation.addTransformer(new SlowDiskAgent());
        OutputStream logFile = new FilterOutputStream(System.err) {
            @Override
            public void write(byte[] bytes, int from, int count) throws IOException {
                DiskDelay.beforeUnsyncedWrite();
                out.write(bytes, from, count);
            }
        };
        System.setErr(new PrintStream(logFile, true, UTF_8));
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, @Nullable String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        if (name == null || !(name.startsWith("io/fedcat/server/") || name.startsWith("com/alipay/sofa/jraft/"))) {
            return null;
        }
        ClassReader reader = new ClassReader(bytes);
        ClassWriter writer = new ClassWriter(reader, 0);
        reader.accept(
                new ClassVisitor(Opcodes.ASM9, writer) {
                    @Override
                    public MethodVisitor visitMethod(
                            int access, String method, String descriptor, String signature, String[] exceptions) {
                        return new DelayedSyncs(super.visitMethod(access, method, descriptor, signature, exceptions));
                    }
                },
                0);
        return writer.toByteArray();
    }

    private static final class DelayedSyncs extends MethodVisitor {
        DelayedSyncs(MethodVisitor next) {
            super(Opcodes.ASM9, next);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String method, String descriptor, boolean isInterface) {
            if (SYNCS.contains(owner + "." + method)) {
                super.visitMethodInsn(
                        Opcodes.INVOKESTATIC, Type.getInternalName(DiskDelay.class), "beforeSync", "()V", false);
            }
            super.visitMethodInsn(opcode, owner, method, descriptor, isInterface);
        }
    }
}

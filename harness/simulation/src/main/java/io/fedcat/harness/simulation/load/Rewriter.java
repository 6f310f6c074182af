package io.fedcat.harness.simulation.load;

import io.fedcat.harness.simulation.machine.Point;
import io.fedcat.harness.simulation.machine.Replacements;
import io.fedcat.harness.simulation.machine.Replaces;
import io.fedcat.harness.simulation.machine.SeededRandom;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Injects the simulated machine into a class: its clocks, its randomness and its threads become the {@link Replacements}, and
 * each call to the catalog, a store or a disk is put between two {@link Point}s. Nothing else changes.
 */
final class Rewriter extends ClassVisitor {
    private static final String REPLACEMENTS = Type.getInternalName(Replacements.class);

    /** A key's hash may differ between JVMs, as an enum's does, so hash tables keep the order of insertion. */
    private static final Map<String, String> REPEATABLE = Map.of(
            "java/security/SecureRandom", Type.getInternalName(SeededRandom.class),
            "java/util/HashSet", "java/util/LinkedHashSet",
            "java/util/HashMap", "java/util/LinkedHashMap");

    private static final Map<String, String> IN_ORDER = Map.of("parallelStream", "stream", "parallel", "sequential");

    /** The descriptors of the replacements, by the owner, name and descriptor that they replace. */
    private static final Map<String, String> REPLACED = replaced();

    private final String caller;
    private final String superclass;

    private Rewriter(ClassWriter out, String caller, String superclass) {
        super(Opcodes.ASM9, out);
        this.caller = caller;
        this.superclass = superclass;
    }

    static byte[] rewrite(byte[] original) {
        ClassReader in = new ClassReader(original);
        ClassWriter out = new ClassWriter(in, ClassWriter.COMPUTE_MAXS);
        in.accept(new Rewriter(out, in.getClassName(), in.getSuperName()), 0);
        return out.toByteArray();
    }

    @Override
    public MethodVisitor visitMethod(int access, String name, String descriptor, String signature, String[] throwing) {
        return new Calls(super.visitMethod(access, name, descriptor, signature, throwing));
    }

    private static Map<String, String> replaced() {
        Map<String, String> found = new HashMap<>();
        for (Method method : Replacements.class.getMethods()) {
            Replaces replaces = method.getAnnotation(Replaces.class);
            if (replaces != null) {
                Class<?>[] all = method.getParameterTypes();
                boolean ofInstance = all.length > 0 && all[0].equals(replaces.value());
                String original = Type.getMethodDescriptor(
                        Type.getReturnType(method),
                        Stream.of(all)
                                .skip(ofInstance ? 1 : 0)
                                .map(Type::getType)
                                .toArray(Type[]::new));
                found.put(
                        Type.getInternalName(replaces.value()) + "." + method.getName() + original,
                        Type.getMethodDescriptor(method));
            }
        }
        return found;
    }

    private static @Nullable String replacementOf(String owner, String name, String descriptor) {
        return REPLACED.get(owner + "." + name + descriptor);
    }

    /** A class that extends one of those types must still call that type's own constructor. */
    private String seeded(String type) {
        return type.equals(superclass) ? type : REPEATABLE.getOrDefault(type, type);
    }

    private final class Calls extends MethodVisitor {
        Calls(MethodVisitor out) {
            super(Opcodes.ASM9, out);
        }

        @Override
        public void visitTypeInsn(int opcode, String type) {
            super.visitTypeInsn(opcode, opcode == Opcodes.NEW ? seeded(type) : type);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            String replacement = replacementOf(owner, name, descriptor);
            Point point = Point.of(caller, owner, name, descriptor, isInterface);
            if (replacement != null) {
                super.visitMethodInsn(Opcodes.INVOKESTATIC, REPLACEMENTS, name, replacement, false);
            } else if (point != null) {
                String call = owner.substring(owner.lastIndexOf('/') + 1) + "." + name;
                reach(point, "before " + call);
                super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
                reach(point, "after " + call);
            } else {
                super.visitMethodInsn(
                        opcode,
                        name.equals("<init>") ? seeded(owner) : owner,
                        owner.startsWith("java/util/") ? IN_ORDER.getOrDefault(name, name) : name,
                        descriptor,
                        isInterface);
            }
        }

        /** For references such as {@code System::nanoTime}. */
        @Override
        public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
            Object[] rewritten = arguments.clone();
            for (int i = 0; i < rewritten.length; i++) {
                if (rewritten[i] instanceof Handle method) {
                    String replacement = replacementOf(method.getOwner(), method.getName(), method.getDesc());
                    if (replacement != null) {
                        rewritten[i] =
                                new Handle(Opcodes.H_INVOKESTATIC, REPLACEMENTS, method.getName(), replacement, false);
                    }
                }
            }
            super.visitInvokeDynamicInsn(name, descriptor, bootstrap, rewritten);
        }

        private void reach(Point point, String where) {
            Type type = Type.getType(Point.class);
            super.visitFieldInsn(Opcodes.GETSTATIC, type.getInternalName(), point.name(), type.getDescriptor());
            super.visitLdcInsn(where);
            super.visitMethodInsn(
                    Opcodes.INVOKEVIRTUAL, type.getInternalName(), "reach", "(Ljava/lang/String;)V", false);
        }
    }
}

package io.fedcat.model.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import io.fedcat.model.FormatLevel;
import java.lang.reflect.Field;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Teaches Jackson what {@link Omittable} means. */
final class OmittableRules extends JacksonAnnotationIntrospector {
    private static final ClassValue<Optional<Object>> EMPTY = new ClassValue<>() {
        @Override
        protected Optional<Object> computeValue(Class<?> type) {
            if (type == FormatLevel.class) {
                // It cannot carry the annotation, since this package uses it.
                return Optional.of(FormatLevel.OLDEST);
            }
            return Stream.of(type.getFields())
                    .filter(field -> field.isAnnotationPresent(Omittable.Empty.class))
                    .findAny()
                    .map(OmittableRules::constant);
        }
    };

    /** The type's {@link Omittable.Empty}, if it has one. Jackson knows the empty lists and maps itself. */
    static @Nullable Object emptyOf(Class<?> type) {
        return EMPTY.get(type).orElse(null);
    }

    @Override
    public Boolean hasRequiredMarker(AnnotatedMember member) {
        return isRequired(member);
    }

    @Override
    public JsonSetter.Value findSetterInfo(Annotated member) {
        if (isRequired(member)) {
            return JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL);
        }
        boolean hasEmpty = member.getType().isContainerType() || emptyOf(member.getRawType()) != null;
        return JsonSetter.Value.construct(hasEmpty ? Nulls.AS_EMPTY : Nulls.SET, Nulls.FAIL);
    }

    @Override
    public JsonInclude.Value findPropertyInclusion(Annotated member) {
        if (member instanceof AnnotatedClass || !member.hasAnnotation(Omittable.class)) {
            return super.findPropertyInclusion(member);
        }
        if (emptyOf(member.getRawType()) != null) {
            return JsonInclude.Value.empty().withValueFilter(IsEmpty.class);
        }
        return JsonInclude.Value.empty()
                .withValueInclusion(
                        member.getRawType().isPrimitive()
                                ? JsonInclude.Include.NON_DEFAULT
                                : member.getType().isContainerType()
                                        ? JsonInclude.Include.NON_EMPTY
                                        : JsonInclude.Include.NON_NULL);
    }

    private static Object constant(Field field) {
        try {
            return field.get(null);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("Expected " + field + " to be in a public class", e);
        }
    }

    /** The errors, which this package uses and which so cannot use it, say it with Jackson's own annotation. */
    private static boolean isRequired(Annotated member) {
        return !member.hasAnnotation(Omittable.class) && !member.hasAnnotation(JsonInclude.class);
    }

    /** Jackson leaves out the values that its filter "equals". */
    static final class IsEmpty {
        @Override
        public boolean equals(@Nullable Object value) {
            return value == null || value.equals(emptyOf(value.getClass()));
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }
}

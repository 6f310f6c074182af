package io.fedcat.model.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.LaneVector;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Teaches Jackson what {@link Omittable} means. */
final class OmittableRules extends JacksonAnnotationIntrospector {
    /** What an omitted lane vector or lane set is read as. Jackson knows the empty lists and maps itself. */
    static final Map<Class<?>, Object> EMPTY = Map.of(LaneVector.class, LaneVector.EMPTY, LaneSet.class, LaneSet.NONE);

    @Override
    public Boolean hasRequiredMarker(AnnotatedMember member) {
        return !member.hasAnnotation(Omittable.class);
    }

    @Override
    public JsonSetter.Value findSetterInfo(Annotated member) {
        if (!member.hasAnnotation(Omittable.class)) {
            return JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL);
        }
        boolean hasEmpty = member.getType().isContainerType() || EMPTY.containsKey(member.getRawType());
        return JsonSetter.Value.construct(hasEmpty ? Nulls.AS_EMPTY : Nulls.SET, Nulls.FAIL);
    }

    @Override
    public JsonInclude.Value findPropertyInclusion(Annotated member) {
        if (member instanceof AnnotatedClass || !member.hasAnnotation(Omittable.class)) {
            return super.findPropertyInclusion(member);
        }
        if (EMPTY.containsKey(member.getRawType())) {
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

    /** Jackson leaves out the values that its filter "equals". */
    static final class IsEmpty {
        @Override
        public boolean equals(@Nullable Object value) {
            return value == null || EMPTY.containsValue(value);
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }
}

package io.fedcat.model.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component that JSON may leave out, and does leave out when it is 0, false, empty or null. All other
 * components are required, so that a forgotten number is an error rather than a 0.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.PARAMETER, ElementType.METHOD, ElementType.FIELD})
public @interface Omittable {
    /** Marks the public constant that one of the model's own collections is read as when it is left out. */
    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.FIELD)
    @interface Empty {}
}

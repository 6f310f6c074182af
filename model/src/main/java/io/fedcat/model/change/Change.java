package io.fedcat.model.change;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.TableName;

/**
 * One change to one table. The changes of a commit apply in order, each seeing those before it.
 *
 * <p>Constructors check only form and size. Whether a change fits its table is for the state machine to say.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Publish.class, name = "publish"),
    @JsonSubTypes.Type(value = Correct.class, name = "correct"),
    @JsonSubTypes.Type(value = Seal.class, name = "seal"),
    @JsonSubTypes.Type(value = HandOff.class, name = "hand_off"),
    @JsonSubTypes.Type(value = Fold.class, name = "fold"),
    @JsonSubTypes.Type(value = Edit.class, name = "edit"),
    @JsonSubTypes.Type(value = Alter.class, name = "alter"),
    @JsonSubTypes.Type(value = CreateTable.class, name = "create_table"),
    @JsonSubTypes.Type(value = DropTable.class, name = "drop_table"),
    @JsonSubTypes.Type(value = AttachSource.class, name = "attach_source"),
    @JsonSubTypes.Type(value = DetachSource.class, name = "detach_source"),
    @JsonSubTypes.Type(value = RelocateSource.class, name = "relocate_source"),
    @JsonSubTypes.Type(value = AddLanes.class, name = "add_lanes"),
    @JsonSubTypes.Type(value = SetBadRecords.class, name = "set_bad_records"),
    @JsonSubTypes.Type(value = SetNewFields.class, name = "set_new_fields"),
    @JsonSubTypes.Type(value = AddFields.class, name = "add_fields"),
    @JsonSubTypes.Type(value = SetMovePolicy.class, name = "set_move_policy"),
    @JsonSubTypes.Type(value = SetUpsert.class, name = "set_upsert"),
    @JsonSubTypes.Type(value = SetLayout.class, name = "set_layout"),
    @JsonSubTypes.Type(value = SetProgress.class, name = "set_progress")
})
public sealed interface Change
        permits Publish,
                Correct,
                Seal,
                HandOff,
                Fold,
                Edit,
                Alter,
                CreateTable,
                DropTable,
                AttachSource,
                DetachSource,
                RelocateSource,
                AddLanes,
                SetBadRecords,
                SetNewFields,
                AddFields,
                SetMovePolicy,
                SetUpsert,
                SetLayout,
                SetProgress {
    TableName table();

    /** The level that a catalog must have before this goes into its log, because earlier releases could not read it. */
    default FormatLevel level() {
        return FormatLevel.OLDEST;
    }

    /** See {@link io.fedcat.model.request.Request#levelToEnter}. */
    default FormatLevel levelOfTexts() {
        return FormatLevel.OLDEST;
    }
}

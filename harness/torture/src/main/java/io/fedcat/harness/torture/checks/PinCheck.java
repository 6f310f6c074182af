package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.ClockRead;
import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Event.PinsRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Pin;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Holds every reading of the horizon against every pin. The workload gives each named pin a name of its own. */
final class PinCheck {
    private static final Pattern PIN_READ = Pattern.compile("pin=([^&]+)");

    /** @param until it is sure to live from its grant to this time */
    private record Held(Pin pin, Submission grant, long until) {}

    private final Evidence evidence;
    private final Findings findings;
    private final Map<String, Held> held = new HashMap<>();

    PinCheck(Evidence evidence, Findings findings) {
        this.evidence = evidence;
        this.findings = findings;
    }

    void run() {
        Recording recording = evidence.recording();
        evidence.horizons().expectNeverBack(Promise.HORIZON, "horizon", findings);
        recording
                .all(ClockRead.class)
                .forEach(read -> findings.expect(
                        Promise.HORIZON,
                        read.clock().horizon() <= read.clock().version(),
                        () -> "it passed the version in " + read));
        long retentionMs = recording
                .all(ClockRead.class)
                .mapToLong(read -> read.clock().retentionMs())
                .min()
                .orElse(0);
        recording.freshCuts().forEach(cut -> {
            findings.expect(Promise.CUT_IS_PINNED, cut.pinnedForMs() >= retentionMs, () -> "too short a pin on " + cut);
            expectHeld(Promise.CUT_IS_PINNED, cut.version(), cut.call().sent() + cut.pinnedForMs() * 1000, cut);
        });

        evidence.ledger().of(TakePin.class).forEach(this::addPin);
        evidence.ledger().of(RenewPin.class).forEach(this::addRenewal);
        evidence.ledger().of(ReleasePin.class).forEach(this::addRelease);
        held.values().forEach(pin -> expectHeld(Promise.HORIZON, pin.pin().version(), pin.until(), pin.grant()));
        recording.all(CutRead.class).filter(cut -> cut.pin() != null).forEach(this::checkReadThroughPin);
        recording
                .all(FailedRead.class)
                .filter(read -> read.problem() == ErrorCode.UNKNOWN_PIN)
                .forEach(this::checkUnknownPin);
        recording.all(PinsRead.class).forEach(this::checkListing);
    }

    private void expectHeld(Promise promise, long version, long until, Object holder) {
        findings.expect(
                promise,
                evidence.horizons().least(until) <= version,
                () -> "%s pins version %d until %s, but the horizon had passed it in %s"
                        .formatted(
                                holder,
                                version,
                                Call.at(until),
                                evidence.horizons().highestBefore(until)));
    }

    private void addPin(Submission take) {
        TakePin ask = (TakePin) take.request();
        long least = ask.version() != null ? ask.version() : evidence.versions().least(take.sent());
        long most = ask.version() != null ? ask.version() : evidence.versions().most(take.decided());
        take.receipt(Receipt.Pinned.class).map(Receipt.Pinned::pin).ifPresent(pin -> {
            held.put(ask.name(), new Held(pin, take, take.sent() + ask.ttlMs() * 1000));
            findings.expect(
                    Promise.NAMED_PINS,
                    least <= pin.version()
                            && pin.version()
                                    <= Math.min(most, evidence.versions().most(take.decided()))
                            && pin.version() >= evidence.horizons().least(take.sent()),
                    () -> "a version that could not be pinned: " + take);
        });
        take.refusal()
                .ifPresent(code -> findings.expect(
                        Promise.NAMED_PINS,
                        (code == ErrorCode.BELOW_HORIZON
                                        && least < evidence.horizons().most(take.decided()))
                                || (code == ErrorCode.FUTURE_VERSION
                                        && least > evidence.versions().least(take.sent())),
                        () -> "there was no reason to refuse " + take));
    }

    private void addRenewal(Submission renewal) {
        RenewPin ask = (RenewPin) renewal.request();
        if (renewal.receipt(Receipt.Pinned.class).isPresent()) {
            long until = renewal.sent() + ask.ttlMs() * 1000;
            held.computeIfPresent(
                    ask.name(), (name, pin) -> new Held(pin.pin(), pin.grant(), Math.max(pin.until(), until)));
        }
    }

    private void addRelease(Submission release) {
        held.computeIfPresent(
                ((ReleasePin) release.request()).name(),
                (name, pin) -> new Held(pin.pin(), pin.grant(), Math.min(pin.until(), release.sent())));
    }

    private void checkReadThroughPin(CutRead cut) {
        Held pin = held.get(cut.pin());
        findings.expect(
                Promise.NAMED_PINS,
                pin != null && pin.pin().version() == cut.version(),
                () -> cut + " is not at " + pin);
    }

    private void checkUnknownPin(FailedRead read) {
        Matcher name = PIN_READ.matcher(read.uri());
        Held pin = name.find() ? held.get(name.group(1)) : null;
        findings.expect(
                Promise.NAMED_PINS, pin != null && !livesThrough(pin, read.call()), () -> read + " missed " + pin);
    }

    private void checkListing(PinsRead read) {
        Set<String> listed = read.list().pins().stream().map(Pin::name).collect(Collectors.toSet());
        held.values().stream()
                .filter(pin -> livesThrough(pin, read.call()))
                .forEach(pin -> findings.expect(
                        Promise.NAMED_PINS, listed.contains(pin.pin().name()), () -> read + " lacks " + pin));
    }

    private static boolean livesThrough(Held pin, Call call) {
        return pin.grant().decided() < call.sent() && call.received() < pin.until();
    }
}

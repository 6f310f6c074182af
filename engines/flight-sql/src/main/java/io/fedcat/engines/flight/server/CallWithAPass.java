package io.fedcat.engines.flight.server;

import io.grpc.ServerCall;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A call without a credential, until its first message shows whether it has one of its connection's {@link Passes}. */
final class CallWithAPass extends ServerCall.Listener<byte[]> {
    private final ServerCall<byte[], byte[]> call;
    private final Function<String, Optional<OpenCall>> opener;
    private Admission.@Nullable Held waiting;
    private Optional<OpenCall> opened = Optional.empty();

    /** @param opener is given the credential, and ends the call if it opens none */
    CallWithAPass(
            ServerCall<byte[], byte[]> call, Admission.Held waiting, Function<String, Optional<OpenCall>> opener) {
        this.call = call;
        this.waiting = waiting;
        this.opener = opener;
        call.request(1);
    }

    @Override
    public void onMessage(byte[] message) {
        if (stopWaiting()) {
            Passes.of(call)
                    .credentialIn(RawMessages.passIn(
                            String.valueOf(call.getMethodDescriptor().getBareMethodName()), message))
                    .ifPresentOrElse(credential -> opened = opener.apply(credential), this::refuse);
        }
        opened.ifPresent(open -> open.onMessage(message));
    }

    @Override
    public void onHalfClose() {
        if (stopWaiting()) {
            refuse();
        }
        opened.ifPresent(OpenCall::onHalfClose);
    }

    @Override
    public void onReady() {
        opened.ifPresent(OpenCall::onReady);
    }

    @Override
    public void onCancel() {
        stopWaiting();
        opened.ifPresent(OpenCall::onCancel);
    }

    @Override
    public void onComplete() {
        stopWaiting();
        opened.ifPresent(OpenCall::onComplete);
    }

    private boolean stopWaiting() {
        if (waiting == null) {
            return false;
        }
        waiting.close();
        waiting = null;
        return true;
    }

    private void refuse() {
        Gateway.refuse(call, Callers.noCredential());
    }
}

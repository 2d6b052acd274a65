package keybraid;

import java.io.IOException;

/** A machine's reply, or else why there is none. */
record Outcome(Reply reply, Throwable failure) {
    static Outcome of(Reply reply) {
        return new Outcome(reply, null);
    }

    static Outcome of(Throwable failure) {
        return new Outcome(null, failure);
    }

    boolean isServed() {
        return reply != null && reply.isSuccess();
    }

    /** Null unless the machine refused. */
    Refusal refusal() {
        return reply == null ? null : reply.refusal();
    }

    /** Whether the network failed or damaged something, so that a new connection may do better. */
    boolean isPassing() {
        return failure instanceof IOException && !Tls.isFinal(failure);
    }

    KeybraidException toError() {
        if (reply == null) {
            return new NoAnswerException(String.valueOf(failure.getMessage()), isPassing(), failure);
        }
        return refusal() == null
                ? new RejectedException(reply.status(), reply.message())
                : new RefusedException(refusal(), reply.message());
    }
}

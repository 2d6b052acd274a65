package keybraid;

import java.util.concurrent.CompletableFuture;

/** One try of a call, which may go to several machines. */
final class Attempt implements AutoCloseable {
    final Request request;
    /** Ends with the try, and says whether the caller got what it asked for. */
    final CompletableFuture<Boolean> accepted;

    Attempt(Request request) {
        this(request, new CompletableFuture<>());
    }

    private Attempt(Request request, CompletableFuture<Boolean> accepted) {
        this.request = request;
        this.accepted = accepted;
    }

    /** A part of the same try, for a machine to serve only if its partner is silent. */
    Attempt ifPartnerSilent() {
        return new Attempt(request.ifPartnerSilent(), accepted);
    }

    <T> T accept(T result) {
        accepted.complete(true);
        return result;
    }

    boolean isOver() {
        return accepted.isDone();
    }

    @Override
    public void close() {
        accepted.complete(false);
    }
}

package keybraid;

/** The request is wrong, the caller is not allowed, or the key is gone. Retrying will not help. */
public final class RejectedException extends KeybraidException {
    private static final long serialVersionUID = 1;

    private final int status;

    RejectedException(int status, String message) {
        super("rejected with status " + status + ": " + message, false, null);
        this.status = status;
    }

    /** HTTP's. */
    public int status() {
        return status;
    }
}

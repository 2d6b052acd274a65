package keybraid;

/** The node refused until the deadline. The same call may succeed later. */
public final class RefusedException extends KeybraidException {
    private static final long serialVersionUID = 1;

    private final Refusal reason;

    RefusedException(Refusal reason, String message) {
        super("refused: " + message, true, null);
        this.reason = reason;
    }

    public Refusal reason() {
        return reason;
    }
}

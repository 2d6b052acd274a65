package keybraid;

/** No machine gave a usable answer before the deadline, or a certificate was not accepted. */
public final class NoAnswerException extends KeybraidException {
    private static final long serialVersionUID = 1;

    NoAnswerException(String why, boolean isTemporary, Throwable cause) {
        super("no usable answer from the node: " + why, isTemporary, cause);
    }
}

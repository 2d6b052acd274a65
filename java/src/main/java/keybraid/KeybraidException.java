package keybraid;

/** Why a call failed. */
public abstract sealed class KeybraidException extends Exception
        permits RefusedException, RejectedException, NoAnswerException {
    private static final long serialVersionUID = 1;

    private final boolean isTemporary;

    KeybraidException(String message, boolean isTemporary, Throwable cause) {
        super(message, cause);
        this.isTemporary = isTemporary;
    }

    /** Whether the same call could succeed later. */
    public boolean isTemporary() {
        return isTemporary;
    }
}

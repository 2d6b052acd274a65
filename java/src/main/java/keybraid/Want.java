package keybraid;

/**
 * What to ask for.
 *
 * @param shielded keys that no single relay can learn, which are refused rather than downgraded
 */
public record Want(int count, int bits, boolean shielded) {
    /** One 256-bit key. */
    public static final Want ONE = new Want(1, 256, false);
}

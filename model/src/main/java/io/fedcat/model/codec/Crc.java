package io.fedcat.model.codec;

/**
 * Works out the CRC-32C of two stretches of bytes from that of each, which the JDK cannot. A CRC is the remainder of a
 * polynomial over GF(2), here with the lowest power in the top bit.
 */
final class Crc {
    private static final int CASTAGNOLI = 0x82F63B78;
    private static final int ONE = 1 << 31;

    /** For each length, x to the power of its bits. */
    private static final int[] SHIFTS = shifts(2 * Chunk.FULL_BYTES);

    private Crc() {}

    static int join(int first, int second, int secondLength) {
        int longest = SHIFTS.length - 1;
        int shifted = first;
        for (int left = secondLength; left > 0 && shifted != 0; left -= longest) {
            shifted = times(shifted, SHIFTS[Math.min(left, longest)]);
        }
        return shifted ^ second;
    }

    private static int[] shifts(int count) {
        int[] shifts = new int[count];
        shifts[0] = ONE;
        for (int length = 1; length < count; length++) {
            shifts[length] = times(shifts[length - 1], ONE >>> Byte.SIZE);
        }
        return shifts;
    }

    private static int times(int a, int b) {
        int product = 0;
        for (int bit = 0, power = b; bit < Integer.SIZE; bit++) {
            product ^= power & ((a << bit) >> 31);
            power = (power >>> 1) ^ (CASTAGNOLI & -(power & 1));
        }
        return product;
    }
}

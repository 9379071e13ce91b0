/** As gates.c, with the calls that an instrumentor would add. */
public class Gates {
    static native long register(long edges);

    static native void reach(long edge);

    static native long draw();

    public static void main(String[] arguments) throws InterruptedException {
        System.load("/app/libgates.so");
        long first = register(4);
        for (int round = 0; round < 50; round++) {
            for (int gate = 1; (draw() & 63) == 11 * gate; gate++) {
                reach(first + gate);
                if (gate == 4) {
                    throw new IllegalStateException("the planted bug");
                }
            }
            Thread.sleep(100);
        }
    }
}

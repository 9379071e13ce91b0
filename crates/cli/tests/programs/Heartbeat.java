/** A heartbeat of 100 ms, beside a thread that computes for good. It fails if a lease of 500 ms runs out. */
public class Heartbeat {
    public static void main(String[] arguments) throws InterruptedException {
        new Thread(() -> { while (true) {} }).start();
        for (int beat = 0; beat < 15; beat++) {
            long last = System.nanoTime();
            Thread.sleep(100);
            if (System.nanoTime() - last > 500_000_000) System.exit(1);
        }
        System.exit(0);
    }
}

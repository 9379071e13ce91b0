import java.util.concurrent.locks.LockSupport;

/** Two threads read a balance, compute for some 30 microseconds, and write it back. It prints how many updates were lost. */
public class Window {
    static final int ROUNDS = 3000;
    static volatile long balance, sink;

    static void deposit(long value) {
        long old = balance;
        for (int step = 0; step < 25000; step++) value = value * value + 1;
        sink = value;
        balance = old + 1;
    }

    public static void main(String[] arguments) throws InterruptedException {
        // Until it is compiled, a deposit takes long enough to be preempted as any long burst is.
        for (int round = 0; round < ROUNDS; round++) deposit(round);
        balance = 0;
        Runnable work = () -> {
            for (int round = 0; round < ROUNDS; round++) {
                deposit(round);
                LockSupport.parkNanos(1000 * (round % 50));
            }
        };
        Thread other = new Thread(work);
        other.start();
        work.run();
        other.join();
        System.out.println(2 * ROUNDS - balance);
    }
}

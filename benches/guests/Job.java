import java.util.Arrays;

/** See job.c. */
public class Job {
    static long kept = 1;

    static void work(long rounds) {
        long value = kept;
        for (long round = 0; round < rounds; round++) value = value * 6364136223846793005L + (value >>> 29);
        kept = value;
    }

    public static void main(String[] arguments) throws InterruptedException {
        long rounds = Long.parseLong(arguments[0]), naps = Long.parseLong(arguments[2]);
        long[] took = new long[Integer.parseInt(arguments[1])];
        // The compiler has its turn first.
        for (int call = 0; call < 20_000; call++) work(1000);
        Thread.sleep(200);
        for (int repeat = 0; repeat < took.length; repeat++) {
            for (long nap = 0; nap < naps; nap++) Thread.sleep(1);
            long began = System.nanoTime();
            work(rounds);
            if (naps > 1) System.out.println();
            took[repeat] = System.nanoTime() - began;
        }
        Arrays.sort(took);
        System.out.println(took[took.length / 2]);
    }
}

import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;

/** Sorts and fills a map in generated code, until another thread has seen that half done a few times. */
class Race {
    static volatile boolean stop;
    static int[] numbers = new int[1];
    static TreeMap<Integer, Integer> map = new TreeMap<>();

    public static void main(String[] arguments) throws Exception {
        Thread worker = new Thread(() -> {
            for (Random dice = new Random(1); !stop; map = new TreeMap<>()) {
                Arrays.sort(numbers = dice.ints(300_000).toArray());
                for (int nth = 0; nth < 50_000; nth++) map.put(dice.nextInt(), nth);
            }
        });
        worker.start();
        for (int look = 0; look < 30; look++) {
            Thread.sleep(10);
            System.out.println(Arrays.hashCode(numbers) + " " + map.size());
        }
        stop = true;
    }
}

/** Two threads take turns by spinning. It prints the nanoseconds of a hand-over. */
public class Spin {
    static final int TURNS = 2000;
    static volatile int turn;

    static void take(int first) {
        for (int mine = first; mine < TURNS; mine += 2) {
            while (turn != mine) Thread.onSpinWait();
            turn = mine + 1;
        }
    }

    public static void main(String[] arguments) {
        Thread other = new Thread(() -> take(0));
        long began = System.nanoTime();
        other.start();
        take(1);
        System.out.println((System.nanoTime() - began) / TURNS);
    }
}

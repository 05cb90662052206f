package org.kestrel.core;

import java.io.File;
import java.io.FileInputStream;
import java.io.InputStream;
import java.net.InetAddress;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;

/**
 * Desktop BINARY HOME NETWORK.json LISTEN API: does what the app's service does, until its input ends.
 * Each line of input is a peer that DNS-SD has found: NAME PORT NETWORK, on this machine.
 */
public final class Desktop implements Nearby.Directory {
    private final Nearby nearby = new Nearby(this);
    private volatile String[] peer;

    public static void main(String[] arguments) throws Exception {
        Program program = new Program(new File(arguments[0]), new File(arguments[1]), arguments[3], arguments[4]);
        try (InputStream network = new FileInputStream(arguments[2])) {
            program.install(network);
        }
        program.start();
        Desktop desktop = new Desktop();
        Thread follower = new Thread(() -> {
            try {
                desktop.nearby.follow(program);
            } catch (InterruptedException stopped) {
                program.stop();
            }
        });
        follower.start();
        for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
            desktop.peer = input.nextLine().split(" ");
            desktop.nearby.found(desktop.peer[0]);
        }
        follower.interrupt();
    }

    @Override public void announce(String name, int port, String network) {
        System.out.println(name + " " + port + " " + network);
    }

    @Override public void resolve(String name) {
        CompletableFuture.runAsync(() -> nearby.resolved(name, InetAddress.getLoopbackAddress(), Integer.parseInt(peer[1]), peer[2]));
    }

    @Override public void stopResolving() {}
}

package org.kestrel.app;

import android.app.Notification;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.app.Service;
import android.content.Context;
import android.content.Intent;
import android.os.IBinder;
import android.os.PowerManager;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import org.kestrel.core.Program;

/** Keeps the wallet running, and finding peers, while the page is closed. */
public final class MeshService extends Service {
    private static final String CHANNEL = "mesh";
    private static final int IMPORTANCE_LOW = 2;
    /** A payment that was made just before the screen went off still needs a witness, and a sale its check. */
    private static final long AWAKE_AFTER_PAGE_MS = 120_000;
    private static Program program;
    private static PowerManager.WakeLock awake;

    private Discovery discovery;

    /** Android runs programs only from the library folder, and copies nothing from the no-backup folder to another phone. */
    static synchronized Program program(Context context) {
        if (program == null) {
            File binary = new File(context.getApplicationInfo().nativeLibraryDir, "libkestrel.so");
            program = new Program(binary, context.getNoBackupFilesDir(), "0.0.0.0:7700", "127.0.0.1:7780");
        }
        return program;
    }

    /** A lock that was held all day would keep the phone relaying, but empty a battery that is hard to charge in a flood. */
    static synchronized void stayAwake(Context context) {
        if (awake == null) {
            awake = context.getSystemService(PowerManager.class).newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "kestrel:page");
            awake.setReferenceCounted(false);
        }
        awake.acquire(AWAKE_AFTER_PAGE_MS);
    }

    @Override public void onCreate() {
        try (InputStream network = getAssets().open("network.json")) {
            startForeground(1, notice());
            program(this).install(network);
        } catch (IOException | ReflectiveOperationException error) {
            throw new IllegalStateException(error);
        }
        program(this).start();
        discovery = new Discovery(this, program(this));
    }

    @Override public int onStartCommand(Intent intent, int flags, int id) {
        return START_STICKY;
    }

    @Override public void onDestroy() {
        discovery.stop();
        program(this).stop();
    }

    @Override public IBinder onBind(Intent intent) {
        return null;
    }

    /** By reflection, since channels came with API 26 and Debian's android.jar has API 23. */
    private Notification notice() throws ReflectiveOperationException {
        Class<?> type = Class.forName("android.app.NotificationChannel");
        Object channel = type.getConstructor(String.class, CharSequence.class, int.class).newInstance(CHANNEL, getString(R.string.name), IMPORTANCE_LOW);
        NotificationManager.class.getMethod("createNotificationChannel", type).invoke(getSystemService(NotificationManager.class), channel);
        PendingIntent open = PendingIntent.getActivity(this, 0, new Intent(this, PageActivity.class), PendingIntent.FLAG_IMMUTABLE);
        Notification.Builder builder = Notification.Builder.class.getConstructor(Context.class, String.class).newInstance(this, CHANNEL);
        return builder.setSmallIcon(R.drawable.notice).setContentTitle(getString(R.string.running)).setContentIntent(open).build();
    }
}

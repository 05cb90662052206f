package org.kestrel.app;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.util.Log;

/** Starts the wallet after a reboot or an update, so that the phone relays and witnesses before its owner opens the page. */
public final class BootReceiver extends BroadcastReceiver {
    /** By reflection, since that came with API 26 and Debian's android.jar has API 23. */
    @Override public void onReceive(Context context, Intent intent) {
        try {
            Context.class.getMethod("startForegroundService", Intent.class).invoke(context, new Intent(context, MeshService.class));
        } catch (ReflectiveOperationException error) {
            Log.e("kestrel", "cannot start until the page is opened", error);
        }
    }
}

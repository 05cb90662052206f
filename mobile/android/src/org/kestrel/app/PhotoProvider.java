package org.kestrel.app;

import android.content.ClipData;
import android.content.ContentProvider;
import android.content.ContentValues;
import android.content.Context;
import android.content.Intent;
import android.database.Cursor;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.provider.MediaStore;
import java.io.File;
import java.io.FileNotFoundException;

/** The one file in which the camera's app leaves a photo of a code. No other app may open it, and that one only when asked. */
public final class PhotoProvider extends ContentProvider {
    static final Uri PHOTO = Uri.parse("content://org.kestrel.app.photo/photo.jpg");

    /** It deletes the last photo, which must not pass for the new one. */
    static Intent capture(Context context) {
        file(context).delete();
        Intent intent = new Intent(MediaStore.ACTION_IMAGE_CAPTURE).putExtra(MediaStore.EXTRA_OUTPUT, PHOTO);
        intent.setClipData(ClipData.newRawUri("photo", PHOTO));
        return intent.addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION | Intent.FLAG_GRANT_WRITE_URI_PERMISSION);
    }

    private static File file(Context context) {
        return new File(context.getCacheDir(), "photo.jpg");
    }

    @Override public ParcelFileDescriptor openFile(Uri uri, String mode) throws FileNotFoundException {
        return ParcelFileDescriptor.open(file(getContext()), ParcelFileDescriptor.parseMode(mode));
    }

    @Override public String getType(Uri uri) {
        return "image/jpeg";
    }

    @Override public boolean onCreate() {
        return true;
    }

    @Override public Cursor query(Uri uri, String[] columns, String selection, String[] arguments, String order) {
        return null;
    }

    @Override public Uri insert(Uri uri, ContentValues values) {
        return null;
    }

    @Override public int update(Uri uri, ContentValues values, String selection, String[] arguments) {
        return 0;
    }

    @Override public int delete(Uri uri, String selection, String[] arguments) {
        return 0;
    }
}

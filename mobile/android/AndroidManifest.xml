<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="org.kestrel.app">
  <uses-sdk android:minSdkVersion="26" android:targetSdkVersion="34"/>
  <uses-permission android:name="android.permission.INTERNET"/>
  <uses-permission android:name="android.permission.CAMERA"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE_CONNECTED_DEVICE"/>
  <uses-permission android:name="android.permission.CHANGE_WIFI_MULTICAST_STATE"/>
  <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE"/>
  <uses-permission android:name="android.permission.POST_NOTIFICATIONS"/>
  <uses-permission android:name="android.permission.RECEIVE_BOOT_COMPLETED"/>
  <uses-permission android:name="android.permission.VIBRATE"/>
  <uses-permission android:name="android.permission.WAKE_LOCK"/>
  <uses-feature android:name="android.hardware.camera" android:required="false"/>
  <!-- A backup that is restored would fork the account. The program can run only if it is extracted. -->
  <application android:label="@string/name" android:icon="@drawable/icon" android:supportsRtl="true" android:allowBackup="false"
      android:extractNativeLibs="true" android:networkSecurityConfig="@xml/loopback">
    <activity android:name=".PageActivity" android:exported="true" android:launchMode="singleTask"
        android:configChanges="orientation|screenSize|keyboardHidden" android:windowSoftInputMode="adjustResize"
        android:theme="@android:style/Theme.Material.Light.NoActionBar">
      <intent-filter>
        <action android:name="android.intent.action.MAIN"/>
        <category android:name="android.intent.category.LAUNCHER"/>
      </intent-filter>
    </activity>
    <service android:name=".MeshService" android:exported="false" android:foregroundServiceType="connectedDevice"/>
    <receiver android:name=".BootReceiver" android:exported="false">
      <intent-filter>
        <action android:name="android.intent.action.BOOT_COMPLETED"/>
        <action android:name="android.intent.action.MY_PACKAGE_REPLACED"/>
      </intent-filter>
    </receiver>
    <provider android:name=".PhotoProvider" android:authorities="org.kestrel.app.photo" android:exported="false" android:grantUriPermissions="true"/>
  </application>
</manifest>

<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <conversionRule conversionWord="plain" class="dev.abreast.cli.PlainLogText"/>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <charset>UTF-8</charset>
      <pattern>%d{yyyy-MM-dd HH:mm:ss.SSS, UTC}Z %-5level %logger{0}: %plain(%msg%n%ex){}%nopex%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.abreast" level="${ABREAST_LOG:-INFO}"/>
  <!-- JRaft logs ordinary events as errors. Its real failures halt the node, with a message. -->
  <logger name="com.alipay" level="${ABREAST_RAFT_LOG:-OFF}"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>

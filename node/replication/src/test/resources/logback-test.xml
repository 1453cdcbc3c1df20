<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{HH:mm:ss.SSS} %level [%thread] %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <logger name="com.alipay" level="${jraft.log:-OFF}"/>
  <root level="${abreast.log:-ERROR}"><appender-ref ref="out"/></root>
</configuration>
